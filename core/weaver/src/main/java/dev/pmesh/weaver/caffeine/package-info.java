/** Follows Caffeine's caches. */
package dev.pmesh.weaver.caffeine;
