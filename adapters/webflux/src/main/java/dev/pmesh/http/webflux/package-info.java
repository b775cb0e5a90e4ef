/** WebFlux behind the servlet filter, and Spring Cloud Gateway over the guarded client. */
package dev.pmesh.http.webflux;
