/** Tells a store's disk that only lost power from one that went back in time. */
package dev.pmesh.stores.witness;
