package dev.pmesh.benchmarks.heap;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Kinds of ordinary code. Each gives a checksum. */
final class Computations {
  private static final int PLACES = 600;
  private static final int WIDTH = 96;

  private final float[][] embeddings = new float[PLACES][WIDTH];
  private final int[][] roads = new int[PLACES][5];
  private final int[] buffer = new int[4096];
  private final List<String> lines = new ArrayList<>();

  Computations() {
    Random random = new Random(7);
    for (int place = 0; place < PLACES; place++) {
      for (int i = 0; i < WIDTH; i++) {
        embeddings[place][i] = random.nextFloat();
      }
      Arrays.setAll(roads[place], any -> random.nextInt(PLACES));
      lines.add("town" + random.nextInt(40) + "," + random.nextInt(90) + "," + random.nextInt(999));
    }
  }

  Map<String, IntToLongFunction> all() {
    return new TreeMap<>(
        Map.of(
            "nearest", this::nearest,
            "blend", this::blend,
            "sieve", Computations::sieve,
            "scratch", this::scratch,
            "route", this::route,
            "reach", this::reach,
            "parse", this::parse,
            "report", this::report,
            "trie", this::trie));
  }

  /** Dot products. */
  private long nearest(int seed) {
    float[] query = embeddings[seed % PLACES];
    int best = 0;
    float highest = 0;
    for (int place = 0; place < PLACES; place++) {
      float[] other = embeddings[place];
      float score = 0;
      for (int i = 0; i < WIDTH; i++) {
        score += query[i] * other[i];
      }
      if (score > highest && place != seed % PLACES) {
        highest = score;
        best = place;
      }
    }
    return best;
  }

  /** A loop from one array to another, which the JIT would give vector instructions. */
  private long blend(int seed) {
    float[] sum = new float[WIDTH];
    for (int place = 0; place < PLACES; place++) {
      addTo(sum, embeddings[place], (seed + place) % 7);
    }
    return Arrays.hashCode(sum);
  }

  private static void addTo(float[] sum, float[] more, float weight) {
    for (int i = 0; i < sum.length; i++) {
      sum[i] += weight * more[i];
    }
  }

  /** A buffer that all requests use again, as a thread's is. */
  private long scratch(int seed) {
    long sum = 0;
    for (int round = 0; round < 10; round++) {
      for (int i = 0; i < buffer.length; i++) {
        buffer[i] = i * seed + round;
      }
      for (int item : buffer) {
        sum += item >>> 3;
      }
    }
    return sum;
  }

  private static long sieve(int seed) {
    boolean[] composite = new boolean[20_000 + seed % 8];
    List<Integer> primes = new ArrayList<>();
    for (int number = 2; number < composite.length; number++) {
      if (!composite[number]) {
        primes.add(number);
        strike(composite, number);
      }
    }
    return primes.size();
  }

  private static void strike(boolean[] composite, int prime) {
    for (int multiple = 2 * prime; multiple < composite.length; multiple += prime) {
      composite[multiple] = true;
    }
  }

  private record Stop(int place, int distance) {}

  /** Shortest paths, with a heap of records. */
  private long route(int seed) {
    int[] distances = new int[PLACES];
    Arrays.fill(distances, Integer.MAX_VALUE);
    PriorityQueue<Stop> open = new PriorityQueue<>(Comparator.comparingInt(Stop::distance));
    open.add(new Stop(seed % PLACES, 0));
    long total = 0;
    for (Stop stop = open.poll(); stop != null; stop = open.poll()) {
      if (stop.distance < distances[stop.place]) {
        distances[stop.place] = stop.distance;
        total += stop.distance;
        for (int next : roads[stop.place]) {
          open.add(new Stop(next, stop.distance + 1 + (next ^ stop.place) % 9));
        }
      }
    }
    return total;
  }

  /** A search with a set and a stack. */
  private long reach(int seed) {
    Set<Integer> seen = new HashSet<>();
    Deque<Integer> stack = new ArrayDeque<>(List.of(seed % PLACES));
    while (!stack.isEmpty()) {
      for (int next : roads[stack.pop()]) {
        if (seen.add(next)) {
          stack.push(next);
        }
      }
    }
    return seen.size();
  }

  /** A scanner that keeps its place in a field. */
  private static final class Cursor {
    private final String text;
    private int at;

    Cursor(String text) {
      this.text = text;
    }

    String word() {
      int start = at;
      while (at < text.length() && text.charAt(at) != ',') {
        at++;
      }
      return text.substring(start, at++);
    }
  }

  private static final class Visit {
    String town = "";
    int age;
    int spend;
  }

  private List<Visit> visits(int seed) {
    List<Visit> visits = new ArrayList<>();
    for (String line : lines) {
      Cursor cursor = new Cursor(line);
      Visit visit = new Visit();
      visit.town = cursor.word();
      visit.age = Integer.parseInt(cursor.word());
      visit.spend = Integer.parseInt(cursor.word()) + seed % 5;
      visits.add(visit);
    }
    return visits;
  }

  private long parse(int seed) {
    Map<String, List<Visit>> byTown = new HashMap<>();
    for (Visit visit : visits(seed)) {
      byTown.computeIfAbsent(visit.town, town -> new ArrayList<>()).add(visit);
    }
    return byTown.size();
  }

  /** A stream, and text. */
  private long report(int seed) {
    StringBuilder page = new StringBuilder();
    visits(seed).stream()
        .filter(visit -> visit.age >= 18)
        .collect(
            Collectors.groupingBy(
                visit -> visit.town, TreeMap::new, Collectors.summingInt(visit -> visit.spend)))
        .forEach((town, spend) -> page.append(town).append(": ").append(spend).append('\n'));
    return page.toString().hashCode();
  }

  private static final class Branch {
    final @Nullable Branch[] next = new Branch[16];
    int words;
  }

  /** Many small objects and arrays. */
  private long trie(int seed) {
    Branch root = new Branch();
    long repeats = 0;
    for (int line = 0; line < PLACES / 2; line++) {
      String text = lines.get((seed + line) % PLACES);
      Branch at = root;
      for (int i = 0; i < text.length(); i++) {
        Branch below = at.next[text.charAt(i) % 16];
        if (below == null) {
          below = new Branch();
          at.next[text.charAt(i) % 16] = below;
        }
        at = below;
        repeats += at.words++;
      }
    }
    return repeats;
  }
}
