/** The Spring Boot starter. It needs no code, only properties under {@code pmesh}. */
package dev.pmesh.spring;
