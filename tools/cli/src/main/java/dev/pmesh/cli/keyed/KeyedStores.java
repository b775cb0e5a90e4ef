package dev.pmesh.cli.keyed;

import dev.pmesh.cli.sql.MembersRows;
import dev.pmesh.enforcer.adapter.Sweep;
import dev.pmesh.policy.Policy;
import dev.pmesh.redis.RedisAdmin;
import dev.pmesh.s3.S3Admin;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** A mixin for commands that go through the stores which keep a label with each key. */
public final class KeyedStores {
  /** What the doctor has found in one. The conditions are for an operator to judge. */
  public record Examination(String store, List<String> problems, List<String> conditions) {}

  /** One server, which is reached anew for each job. Its methods fail with unchecked exceptions. */
  interface Server {
    String describe();

    Map<String, Sweep.Tally> erase(Policy policy);

    Examination examine(Policy policy);
  }

  @Option(
      names = "--redis",
      paramLabel = "NAME=URL",
      converter = RedisOption.Converter.class,
      description =
          "A Redis server of the policy's, such as cache=rediss://operator@host:6379. The password"
              + " comes from REDISCLI_AUTH, unless the URL has one. May be repeated.")
  private List<RedisOption> redis = new ArrayList<>();

  @Option(
      names = "--s3",
      paramLabel = "[BUCKET=]URL",
      converter = S3Option.Converter.class,
      description =
          "The S3 endpoint of one of the policy's buckets, or of all the others. Credentials come"
              + " from the AWS SDK's variables or profile. May be repeated.")
  private List<S3Option> s3 = new ArrayList<>();

  public boolean given() {
    return !redis.isEmpty() || !s3.isEmpty();
  }

  private List<Server> servers(Policy policy) {
    List<Server> all = new ArrayList<>(redis);
    for (S3Option option : s3) {
      if (option.bucket() != null) {
        all.add(option);
      } else {
        unnamedBuckets(policy).forEach(name -> all.add(new S3Option(name, option.endpoint())));
      }
    }
    return all;
  }

  private Stream<String> unnamedBuckets(Policy policy) {
    return S3Admin.buckets(policy).stream()
        .filter(name -> s3.stream().noneMatch(given -> name.equals(given.bucket())));
  }

  /** How to name each server that the policy has and the command line lacks. */
  private List<String> missing(Policy policy) {
    boolean hasAllBuckets = s3.stream().anyMatch(given -> given.bucket() == null);
    return Stream.concat(
            RedisAdmin.servers(policy).stream()
                .filter(name -> redis.stream().noneMatch(given -> given.name().equals(name)))
                .map(
                    "the Redis server %s was not looked at; name it with --redis %1$s=URL"
                        ::formatted),
            unnamedBuckets(policy)
                .filter(name -> !hasAllBuckets)
                .map("the bucket %s was not looked at; name its endpoint with --s3"::formatted))
        .toList();
  }

  /** One sentence for each server, for a command that searches none of them. */
  public static List<String> unsearched(Policy policy) {
    return Stream.concat(
            RedisAdmin.servers(policy).stream().map(name -> "the Redis server " + name),
            S3Admin.buckets(policy).stream().map(name -> "the bucket " + name))
        .map(store -> store + " may have keys of hers, which are not counted")
        .toList();
  }

  /** Deletes the items of all who are erased. One server that fails keeps no other from that. */
  public void erase(Policy policy, MembersRows.Found found) {
    for (Server server : servers(policy)) {
      int before = found.problems().size();
      Map<String, Sweep.Tally> tallies = Map.of();
      try {
        tallies = server.erase(policy);
      } catch (RuntimeException e) {
        found.problems().add(server.describe() + ": " + e.getMessage());
      }
      Map<String, Long> deleted = new TreeMap<>();
      tallies.forEach(
          (store, tally) -> {
            if (tally.deleted() > 0) {
              deleted.put(store, tally.deleted());
            }
            if (tally.unsure() > 0) {
              found.problems().add(unsure(store, tally));
            }
          });
      found.add(
          new MembersRows.Receipt(
              server.describe(),
              tallies.size(),
              deleted,
              found.problems().size() == before,
              Instant.now().truncatedTo(ChronoUnit.SECONDS).toString()));
    }
    found.problems().addAll(missing(policy));
  }

  private static String unsure(String store, Sweep.Tally tally) {
    return "%s has %d items of unknown members: list it under subjects with what names them, none or aggregates, or delete them"
        .formatted(store, tally.unsure());
  }

  /**
   * What the doctor finds in those that are given.
   *
   * @param all whether one that is not given counts as a problem
   */
  public List<Examination> examine(Policy policy, boolean all) {
    List<Examination> found = new ArrayList<>();
    for (Server server : servers(policy)) {
      try {
        found.add(server.examine(policy));
      } catch (RuntimeException e) {
        List<String> why = List.of("cannot be examined: " + e.getMessage());
        found.add(new Examination(server.describe(), why, List.of()));
      }
    }
    if (all && !missing(policy).isEmpty()) {
      found.add(new Examination("The policy's other stores", missing(policy), List.of()));
    }
    return found;
  }
}
