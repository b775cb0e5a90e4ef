package dev.pmesh.weaver.heap;

import dev.pmesh.policy.Label;
import org.jspecify.annotations.Nullable;

/**
 * The labels that have been written to one object: one for each site, so that a block names the
 * writer, and an exemption frees only what its own class wrote.
 *
 * @param request the number of the request that made all the site's writes, or {@link #SEVERAL}
 */
record Stamp(Site site, Label label, long request, @Nullable Stamp next) {
  /** No request has this number. */
  static final long SEVERAL = 0;

  /** The stamp after one more write, which is the same object if that adds nothing. */
  static Stamp raised(@Nullable Stamp old, Site site, Label label, long request) {
    for (Stamp own = old; old != null && own != null; own = own.next) {
      if (own.site == site) {
        long both = own.request == request ? request : SEVERAL;
        return both == own.request && own.label.covers(label)
            ? old
            : new Stamp(site, own.label.join(label), both, without(old, site));
      }
    }
    return new Stamp(site, label, request, old);
  }

  static @Nullable Stamp both(@Nullable Stamp one, @Nullable Stamp other) {
    if (one == null) {
      return other;
    }
    Stamp all = one;
    for (Stamp each = other; each != null; each = each.next) {
      all = each.before(all);
    }
    return all;
  }

  static @Nullable Stamp without(@Nullable Stamp all, Site site) {
    Stamp rest = null;
    for (Stamp each = all; each != null; each = each.next) {
      rest = each.site == site ? rest : each.before(rest);
    }
    return rest;
  }

  /** Those of one {@link Site#part}. */
  static @Nullable Stamp ofPart(@Nullable Stamp all, int part) {
    if (all == null || (all.next == null && all.site.part == part)) {
      return all;
    }
    Stamp some = null;
    for (Stamp each = all; each != null; each = each.next) {
      some = each.site.part == part ? each.before(some) : some;
    }
    return some;
  }

  static @Nullable Stamp withoutPart(@Nullable Stamp all, int part) {
    if (all == null) {
      return null;
    }
    Stamp rest = withoutPart(all.next, part);
    return all.site.part == part ? rest : all.before(rest);
  }

  @SuppressWarnings("ReferenceEquality") // It only saves a copy.
  private Stamp before(@Nullable Stamp rest) {
    return rest == next ? this : new Stamp(site, label, request, rest);
  }
}
