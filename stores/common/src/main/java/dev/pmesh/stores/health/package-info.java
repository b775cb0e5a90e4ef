/** Tells a store's node that its disk or its links are sick, and that its peers' are not. */
package dev.pmesh.stores.health;
