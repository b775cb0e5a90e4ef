package dev.pmesh.tidewell.service;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A service's own computing: it makes candidates, scores and sorts them, and sends the best through
 * JSON. The amount is fixed, so whatever slows such code, as the heap's barriers do, shows in a
 * run.
 *
 * <p>Speed is compared across commits on this very work, so a change to it starts a new series. See
 * journal/real-computing.md.
 */
public final class Ranking {
  /**
   * With no agent and compiled, on the machine of docs/performance.md. {@code RankingCost} measures
   * it.
   */
  private static final int NANOS_A_CANDIDATE = 320;

  private static final int CANDIDATES_A_PAGE = 64;
  private static final int CANDIDATES_A_CARD = 16;
  private static final int FEATURES = 16;
  private static final int INTERESTS_EACH = 3;

  // Reference data, which all requests read.
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final List<String> CITIES = names("city-", 24);
  private static final List<String> INTERESTS = names("interest-", 40);
  private static final double[] WEIGHTS = new SplittableRandom(1).doubles(FEATURES).toArray();
  private static final Map<String, Double> RARITY = rarities();

  /** What a member is shown of a candidate. */
  public record Card(int member, String city, int score, List<String> interests) {}

  record Page(List<Card> cards) {}

  private static final class Candidate {
    final int member;
    final String city;
    final double[] features = new double[FEATURES];
    final List<String> interests = new ArrayList<>();
    double score;

    Candidate(SplittableRandom random) {
      member = random.nextInt(Integer.MAX_VALUE);
      city = CITIES.get(random.nextInt(CITIES.size()));
      for (int i = 0; i < features.length; i++) {
        features[i] = random.nextDouble();
      }
      for (int i = 0; i < INTERESTS_EACH; i++) {
        interests.add(INTERESTS.get(random.nextInt(INTERESTS.size())));
      }
    }
  }

  private final SplittableRandom random;
  private final Candidate viewer;
  private final Set<String> liked;

  private Ranking(long seed) {
    random = new SplittableRandom(seed);
    viewer = new Candidate(random);
    liked = new HashSet<>(viewer.interests);
  }

  /** Does work that takes about this long with no agent, and returns the cards that it made. */
  public static List<Card> compute(int micros, long seed) {
    List<Card> cards = new ArrayList<>();
    if (micros > 0) {
      Ranking ranking = new Ranking(seed);
      for (long left = micros * 1000L / NANOS_A_CANDIDATE; left > 0; left -= CANDIDATES_A_PAGE) {
        cards.addAll(throughJson(ranking.page((int) Math.min(left, CANDIDATES_A_PAGE))).cards());
      }
    }
    return cards;
  }

  private Page page(int size) {
    List<Candidate> candidates = new ArrayList<>();
    Map<String, Integer> inCity = new HashMap<>();
    for (int i = 0; i < size; i++) {
      Candidate candidate = new Candidate(random);
      candidates.add(candidate);
      inCity.merge(candidate.city, 1, Integer::sum);
    }
    for (Candidate candidate : candidates) {
      candidate.score = affinity(candidate) / inCity.getOrDefault(candidate.city, 1);
    }
    candidates.sort(Comparator.comparingDouble(candidate -> -candidate.score));
    return new Page(
        candidates.stream()
            .limit(Math.max(1, size / CANDIDATES_A_CARD))
            .map(best -> new Card(best.member, best.city, (int) (best.score * 1e3), best.interests))
            .toList());
  }

  private double affinity(Candidate candidate) {
    double sum = 0;
    for (int i = 0; i < FEATURES; i++) {
      sum += WEIGHTS[i] * viewer.features[i] * candidate.features[i];
    }
    for (String interest : candidate.interests) {
      if (liked.contains(interest)) {
        sum += RARITY.getOrDefault(interest, 0.0);
      }
    }
    return sum;
  }

  private static Page throughJson(Page page) {
    try {
      return JSON.readValue(JSON.writeValueAsBytes(page), Page.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> names(String prefix, int count) {
    List<String> names = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      names.add(prefix + i);
    }
    return names;
  }

  private static Map<String, Double> rarities() {
    Map<String, Double> rarities = new HashMap<>();
    INTERESTS.forEach(interest -> rarities.put(interest, Math.log(2.0 + rarities.size())));
    return rarities;
  }
}
