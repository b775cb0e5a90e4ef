/** Follows the sessions and caches of object-relational mappers. */
package dev.pmesh.weaver.orm;
