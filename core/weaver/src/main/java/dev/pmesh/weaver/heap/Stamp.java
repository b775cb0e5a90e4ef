package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Level;
import dev.pmesh.policy.Label;
import org.jspecify.annotations.Nullable;

/**
 * The labels that have been written to one place: one for each site, so that a block names the
 * writer, and an exemption frees only what its own class wrote.
 *
 * @param request that of all the site's writes, or null if they were of several or none
 */
record Stamp(Site site, Label label, @Nullable Level request, @Nullable Stamp next) {
  /** The stamp after one more write, which is the same object if that adds nothing. */
  static Stamp raised(@Nullable Stamp old, Site site, Label label, @Nullable Level request) {
    for (Stamp own = old; own != null; own = own.next) {
      if (own.site == site) {
        Level both = own.request == request ? request : null;
        return both == own.request && own.label.covers(label)
            ? requireNonNull(old)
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
      all = new Stamp(each.site, each.label, each.request, all);
    }
    return all;
  }

  static @Nullable Stamp without(@Nullable Stamp all, Site site) {
    Stamp rest = null;
    for (Stamp each = all; each != null; each = each.next) {
      if (each.site != site) {
        rest = new Stamp(each.site, each.label, each.request, rest);
      }
    }
    return rest;
  }
}
