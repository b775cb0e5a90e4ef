/** Follows Guava's caches, memoizers and event bus. */
package dev.pmesh.weaver.guava;
