package dev.pmesh.stores.keeper;

/**
 * How far back a primary's commits are known to be complete. Guards read them from the server's
 * settings. A failover changes none.
 *
 * @param origin the term in which the data was made, or was last restored
 * @param witnessed the term in which all copies last came back from a crash, with no proof that it
 *     hid no rollback
 * @param started the term in which all copies last came back in any way
 * @param seats where their keepers then listened. Keepers that come back in the same seats have
 *     displaced the earlier ones, so guards need not wait for those.
 */
record Lineage(long origin, long witnessed, long started, String seats) {
  static final Lineage NONE = new Lineage(0, 0, 0, "");
}
