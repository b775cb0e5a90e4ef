package dev.pmesh.cli.kafka;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Evens out topics over brokers, one topic after another, and moves as few copies as it can. */
final class Spreading {
  private final List<Integer> brokers;

  Spreading(List<Integer> brokers) {
    this.brokers = brokers;
  }

  /** Takes and gives the brokers of each of a topic's partitions, with the one to lead it first. */
  List<List<Integer>> spread(List<List<Integer>> topic) {
    List<List<Integer>> next = topic.stream().<List<Integer>>map(ArrayList::new).toList();
    Multiset<Integer> copies = HashMultiset.create();
    next.forEach(copies::addAll);
    for (int start = 0; ; start++) {
      Integer from = Collections.max(brokers, Comparator.comparing(copies::count));
      Integer to = Collections.min(brokers, Comparator.comparing(copies::count));
      if (copies.count(from) <= copies.count(to) + 1) {
        break;
      }
      while (!next.get(start % next.size()).contains(from)
          || next.get(start % next.size()).contains(to)) {
        start++;
      }
      Collections.replaceAll(next.get(start % next.size()), from, to);
      copies.remove(from);
      copies.add(to);
    }
    spreadLeads(next);
    return next;
  }

  private static void spreadLeads(List<List<Integer>> topic) {
    Multiset<Integer> leads = HashMultiset.create();
    topic.forEach(partition -> leads.add(partition.get(0)));
    for (boolean moved = true; moved; ) {
      moved = false;
      for (List<Integer> partition : topic) {
        Integer idlest = Collections.min(partition, Comparator.comparing(leads::count));
        if (leads.count(partition.get(0)) > leads.count(idlest) + 1) {
          leads.remove(partition.get(0));
          leads.add(idlest);
          Collections.swap(partition, 0, partition.indexOf(idlest));
          moved = true;
        }
      }
    }
  }
}
