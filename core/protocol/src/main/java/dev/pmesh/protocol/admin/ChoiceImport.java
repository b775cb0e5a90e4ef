package dev.pmesh.protocol.admin;

import com.google.common.collect.Lists;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Members;
import dev.pmesh.protocol.internal.link.PackedLists;
import dev.pmesh.protocol.wire.PackedChoices;
import dev.pmesh.protocol.wire.StampedChoice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Many members' choices in their order, gathered for {@link ConsentClient#load}. Each takes about
 * 20 bytes. It serves one import, on one thread.
 */
public final class ChoiceImport {
  private static final int MEMBERS_A_LIST = 150_000;

  /** The choices of one part of the members about one purpose. */
  private static final class Column {
    private final BitSet grants = new BitSet();
    private long[] members = new long[8];
    private long[] checks = new long[8];
    private int size;

    void add(Choice choice) {
      if (size == members.length) {
        members = Arrays.copyOf(members, size + size / 2);
        checks = Arrays.copyOf(checks, members.length);
      }
      grants.set(size, choice.action() == Choice.Action.GRANT);
      members[size] = choice.member();
      checks[size++] = choice.check();
    }

    /** The position of each id's last word. */
    BitSet lastWords() {
      // An open hash table of positions plus one.
      int[] seen = new int[Integer.highestOneBit(size) * 4];
      BitSet last = new BitSet();
      for (int i = size - 1; i >= 0; i--) {
        int slot = (int) ((members[i] * 0x9E3779B97F4A7C15L) >>> 33) % seen.length;
        while (seen[slot] != 0 && !isSameId(i, seen[slot] - 1)) {
          slot = (slot + 1) % seen.length;
        }
        if (seen[slot] == 0) {
          seen[slot] = i + 1;
          last.set(i);
        }
      }
      return last;
    }

    private boolean isSameId(int one, int other) {
      return members[one] == members[other] && checks[one] == checks[other];
    }
  }

  private final List<Map<String, Column>> parts =
      IntStream.range(0, Members.PARTS)
          .<Map<String, Column>>mapToObj(i -> new HashMap<>())
          .toList();
  private final List<Choice> erasures = new ArrayList<>();
  private final Set<Long> erased = new HashSet<>();
  private long size;

  /**
   * Adds the next choice.
   *
   * @throws IllegalArgumentException for a grant that follows its member's erasure
   */
  public void add(Choice choice) {
    if (choice.action() == Choice.Action.ERASE) {
      erasures.add(choice);
      erased.add(choice.member());
    } else if (choice.action() == Choice.Action.GRANT && erased.contains(choice.member())) {
      throw new IllegalArgumentException(
          "a grant cannot follow its member's erasure in one file; import it afterwards");
    } else {
      parts
          .get(Members.part(choice.member()))
          .computeIfAbsent(choice.purpose(), first -> new Column())
          .add(choice);
    }
    size++;
  }

  /** How many were added. */
  public long size() {
    return size;
  }

  public List<Choice> erasures() {
    return List.copyOf(erasures);
  }

  /** Takes the grants and withdrawals that are last words, part by part, with no stamps. */
  List<PackedChoices> drain() {
    return parts.parallelStream().flatMap(part -> drain(part).stream()).toList();
  }

  private List<PackedChoices> drain(Map<String, Column> part) {
    List<PackedChoices> lists = new ArrayList<>();
    part.forEach(
        (purpose, column) -> {
          var rows = new PackedLists.Rows(column.members, column.checks);
          BitSet last = column.lastWords();
          for (boolean grant : List.of(true, false)) {
            var action = grant ? StampedChoice.Action.GRANT : StampedChoice.Action.WITHDRAW;
            var like = PackedChoices.newBuilder().setAction(action).setPurpose(purpose).build();
            List<Integer> wanted =
                last.stream()
                    .filter(i -> column.grants.get(i) == grant)
                    .filter(i -> !grant || !erased.contains(column.members[i]))
                    .boxed()
                    .toList();
            for (List<Integer> some : Lists.partition(wanted, MEMBERS_A_LIST)) {
              lists.add(rows.pack(like, some.stream().mapToInt(Integer::intValue)));
            }
          }
        });
    part.clear();
    return lists;
  }
}
