package dev.pmesh.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.adapter.Sweep;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.redis.internal.KeyItem;
import dev.pmesh.redis.internal.Keyspaces;
import dev.pmesh.redis.internal.Script;
import dev.pmesh.redis.internal.Stored;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

/**
 * An operator's work on one server, past the guard: erasures, and the search for side doors. It
 * needs Jedis, and reads no value.
 */
public final class RedisAdmin implements AutoCloseable {
  private static final Pattern DATABASE = Pattern.compile("(?m)^db(\\d+):");
  private static final int PAGE = 500;

  /** Each shows values with no check. */
  private static final List<List<String>> SIDE_DOORS =
      List.of(List.of("MONITOR"), List.of("PSYNC", "?", "-1"), List.of("SLOWLOG", "GET"));

  private final HostAndPort address;
  private final JedisClientConfig config;
  private final Policy policy;
  private final Qualifier qualifier;
  private final Jedis jedis;
  private final Map<String, Sweep> sweeps = new HashMap<>();

  /** Takes the policy with the members' choices, and an operator's credentials. */
  public RedisAdmin(Policy policy, String server, HostAndPort address, JedisClientConfig config) {
    this.policy = policy;
    this.qualifier = Keyspaces.qualifier(server);
    this.address = address;
    this.config = config;
    this.jedis = new Jedis(address, config);
  }

  /** The servers that a policy has keyspaces of. */
  public static List<String> servers(Policy policy) {
    return Keyspaces.servers(policy);
  }

  /**
   * Deletes the keys of all who are erased, in every database. Gives a tally for each keyspace.
   * Those that the policy does not list share one, as their names may be anything.
   */
  public Map<String, Sweep.Tally> erase() {
    if (!jedis.info("replication").contains("role:master")) {
      throw new JedisDataException("it is a replica: name its primary");
    }
    Map<String, Sweep.Tally> tallies = new TreeMap<>();
    forEachPage(keys -> erase(keys, tallies));
    return tallies;
  }

  private void erase(List<byte[]> keys, Map<String, Sweep.Tally> tallies) {
    List<byte[]> hers = new ArrayList<>();
    List<byte[]> judged = new ArrayList<>();
    List<byte[]> states = states(keys);
    for (int i = 0; i < keys.size(); i++) {
      byte[] key = keys.get(i);
      byte[] state = states.get(i);
      // A note can outlast its key, and its name may have her id. To delete an absent key takes it.
      Sweep.Finding finding =
          state.length == 0
              ? Sweep.Finding.ERASED
              : sweep(key).judge(KeyItem.of(key), Stored.sealOfState(state));
      if (finding == Sweep.Finding.ERASED) {
        hers.add(key);
        judged.add(state);
      } else {
        count(tallies, key, Sweep.Tally.of(finding));
      }
    }
    int done = ((Long) eval(Script.delete(hers, judged)).get(0)).intValue();
    for (int i = 0; i < done; i++) {
      count(tallies, hers.get(i), new Sweep.Tally(judged.get(i).length > 0 ? 1 : 0, 0));
    }
    if (done < hers.size()) {
      erase(hers.subList(done, hers.size()), tallies); // A service has written one since.
    }
  }

  private void count(Map<String, Sweep.Tally> tallies, byte[] key, Sweep.Tally more) {
    tallies.merge(isListed(key) ? store(key) : qualifier.name("*"), more, Sweep.Tally::plus);
  }

  /** One sentence for each way past the guard that it can see, and for keys with no label. */
  public List<String> problems() {
    List<String> problems = new ArrayList<>();
    if (answersStrangers()) {
      problems.add(
          "it gives keys to clients with no password: run ACL SETUSER default off, and give each service a user");
    }
    try {
      for (String user : jedis.aclUsers()) {
        if (!user.equals(jedis.aclWhoAmI()) && jedis.aclGetUser(user).getFlags().contains("on")) {
          examineUser(user, problems);
        }
      }
    } catch (JedisDataException denied) {
      problems.add("its users cannot be examined: " + denied.getMessage());
    }
    Map<String, Long> unlabelled = new TreeMap<>();
    forEachPage(keys -> countUnlabelled(keys, unlabelled));
    unlabelled.forEach(
        (store, count) ->
            problems.add(
                "%s has %d keys with no sound label, so a client with no guard writes there: move it to the guard, and delete them"
                    .formatted(store, count)));
    return problems;
  }

  /** What the doctor cannot judge, and an operator must. */
  public List<String> conditions() {
    List<String> conditions = new ArrayList<>();
    jedis
        .info("replication")
        .lines()
        .filter(line -> line.matches("slave\\d+:.*"))
        .map(line -> line.replaceFirst(".*ip=([^,]*),port=(\\d+).*", "$1:$2"))
        .forEach(at -> conditions.add("the replica at " + at + " has every value: examine it too"));
    if (jedis.info("persistence").contains("aof_enabled:1")) {
      conditions.add("its append-only file keeps erased keys until it is rewritten");
    }
    return conditions;
  }

  private void examineUser(String user, List<String> problems) {
    if (jedis.aclGetUser(user).getFlags().contains("nopass") && !user.equals("default")) {
      problems.add("the user " + user + " needs no password: give it one");
    }
    for (List<String> command : SIDE_DOORS) {
      String[] arguments = command.subList(1, command.size()).toArray(String[]::new);
      // A replica's user may copy all, as the replica is among the conditions.
      boolean replicates = command.get(0).equals("PSYNC") && !may(user, "GET", "key");
      if (!replicates && may(user, command.get(0), arguments)) {
        problems.add(
            "the user %s may run %s, which shows values unchecked: take -@admin from it"
                .formatted(user, command.get(0)));
      }
    }
  }

  private boolean may(String user, String command, String... arguments) {
    return jedis.aclDryRun(user, command, arguments).equals("OK");
  }

  @SuppressWarnings("deprecation") // The operator's settings may use the older ways to ask for TLS.
  private boolean answersStrangers() {
    var stranger =
        DefaultJedisClientConfig.builder()
            .ssl(config.isSsl())
            .sslOptions(config.getSslOptions())
            .sslSocketFactory(config.getSslSocketFactory())
            .build();
    try (Jedis plain = new Jedis(address, stranger)) {
      plain.ping();
      return true;
    } catch (JedisDataException denied) {
      return !String.valueOf(denied.getMessage()).startsWith("NOAUTH");
    } catch (JedisConnectionException turnedAway) {
      return false;
    }
  }

  private void countUnlabelled(List<byte[]> keys, Map<String, Long> counts) {
    List<byte[]> states = states(keys);
    for (int i = 0; i < keys.size(); i++) {
      byte[] key = keys.get(i);
      if (states.get(i).length > 0
          && sweep(key).open(KeyItem.of(key), Stored.sealOfState(states.get(i))) == null) {
        counts.merge(isListed(key) ? store(key) : qualifier.name("*"), 1L, Long::sum);
      }
    }
  }

  /** A note stands for its key, if that is gone. */
  private void forEachPage(Consumer<List<byte[]>> visit) {
    for (var database : DATABASE.matcher(jedis.info("keyspace")).results().toList()) {
      jedis.select(Integer.parseInt(database.group(1)));
      byte[] cursor = "0".getBytes(UTF_8);
      ScanResult<byte[]> page;
      do {
        page = jedis.scan(cursor, new ScanParams().count(PAGE));
        List<byte[]> keys = new ArrayList<>();
        List<byte[]> owners = new ArrayList<>();
        page.getResult().forEach(key -> (Stored.isNote(key) ? owners : keys).add(key));
        owners.replaceAll(Stored::ownerOf);
        List<byte[]> states = states(owners);
        for (int i = 0; i < owners.size(); i++) {
          if (states.get(i).length == 0) {
            keys.add(owners.get(i));
          }
        }
        visit.accept(keys);
        cursor = page.getCursorAsBytes();
      } while (!page.isCompleteIteration());
    }
  }

  private List<byte[]> states(List<byte[]> keys) {
    List<?> entry = (List<?>) eval(Script.look(keys)).get(1);
    return entry.stream().skip(1).map(byte[].class::cast).toList();
  }

  private List<?> eval(byte[][] arguments) {
    return (List<?>) jedis.sendCommand(Protocol.Command.EVAL, arguments);
  }

  private String store(byte[] key) {
    return qualifier.name(KeyItem.keyspace(key));
  }

  private boolean isListed(byte[] key) {
    return policy.rules().destinations().find(store(key)).isPresent();
  }

  private Sweep sweep(byte[] key) {
    return isListed(key)
        ? sweeps.computeIfAbsent(store(key), name -> new Sweep(policy, name))
        : new Sweep(policy, store(key));
  }

  @Override
  public void close() {
    jedis.close();
  }
}
