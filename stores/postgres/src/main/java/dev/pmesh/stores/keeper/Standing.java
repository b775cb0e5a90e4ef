package dev.pmesh.stores.keeper;

/**
 * What a keeper says of itself.
 *
 * @param term the newest that it has agreed to
 * @param leads whether its server is the primary in that term
 * @param led whether it is the primary's keeper, or hears from that one
 * @param ready whether it can tell what its disk holds
 * @param whole whether it has every commit that it ever confirmed. After a start it cannot know, as
 *     its disk may be an old one, until it has caught up with a primary.
 * @param needs a copy without which it takes part in no election, or {@link #NOBODY}
 */
record Standing(
    int copy, long term, boolean leads, boolean led, boolean ready, boolean whole, int needs) {
  static final int NOBODY = -1;

  Standing unready() {
    return new Standing(copy, term, leads, led, false, whole, needs);
  }
}
