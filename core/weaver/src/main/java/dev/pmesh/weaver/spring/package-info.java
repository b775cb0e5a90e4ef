/** Follows Spring's caches and deferred results. */
package dev.pmesh.weaver.spring;
