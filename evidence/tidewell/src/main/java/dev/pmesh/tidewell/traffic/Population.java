package dev.pmesh.tidewell.traffic;

import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.Workload.Hot;
import dev.pmesh.tidewell.workload.Workload.Origin;
import dev.pmesh.tidewell.workload.Workload.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Tidewell's members: who acts, who is looked at, and which categories each one has. */
public final class Population {
  private final Workload.Members members;
  private final long seed;
  private final Map<String, Double> withdrawn;
  private final Zipf actors;
  private final Zipf targets;

  public Population(Workload workload) {
    members = workload.members();
    seed = workload.seed();
    withdrawn = workload.alreadyWithdrawn();
    actors = new Zipf(members.count(), members.actorZipf());
    targets = new Zipf(members.count(), members.targetZipf());
  }

  /** The categories that a member's row or request starts with. */
  public List<String> categories(Origin origin, int member) {
    if (origin.tagGroups().isEmpty()) {
      return origin.label();
    }
    List<String> categories = new ArrayList<>(origin.label());
    for (String group : origin.tagGroups()) {
      double point = Seeds.unit(Seeds.mix(seed, group), member);
      for (Tag tag : members.tags().getOrDefault(group, List.of())) {
        point -= tag.share();
        if (point < 0) {
          categories.add(tag.category());
          break;
        }
      }
    }
    return categories;
  }

  /** Every category that any member's row or request can start with. */
  public List<String> allCategories(Origin origin) {
    List<String> categories = new ArrayList<>(origin.label());
    for (String group : origin.tagGroups()) {
      members.tags().getOrDefault(group, List.of()).forEach(tag -> categories.add(tag.category()));
    }
    return categories;
  }

  /** Whether a member withdrew from a purpose before the run. That has nothing to do with tags. */
  public boolean hadWithdrawn(long member, String purpose) {
    Double share = withdrawn.get(purpose);
    return share != null && Seeds.unit(Seeds.mix(~seed, purpose), member) < share;
  }

  public int actor(SplittableRandom random) {
    return actors.draw(random);
  }

  int target(SplittableRandom random, double second) {
    for (Hot hot : members.hot()) {
      if (hot.span().contains(second) && random.nextDouble() < hot.share()) {
        return hotMember(hot, second, random.nextInt(hot.keys()));
      }
    }
    return other(random);
  }

  int other(SplittableRandom random) {
    return targets.draw(random);
  }

  /** The first of the members who are hot at this time or next, or else the most popular one. */
  int firstHot(double second) {
    return members.hot().stream()
        .filter(hot -> second < hot.span().to())
        .findFirst()
        .map(hot -> hotMember(hot, Math.max(second, hot.span().from()), 0))
        .orElse(0);
  }

  private int hotMember(Hot hot, double second, int index) {
    long epoch = (long) ((second - hot.span().from()) / hot.moveEvery());
    long spanSeed = Seeds.mix(Seeds.mix(seed, "hot"), members.hot().indexOf(hot));
    return Seeds.below(Seeds.mix(spanSeed, epoch), index, members.count());
  }
}
