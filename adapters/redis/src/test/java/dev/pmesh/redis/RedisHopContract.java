package dev.pmesh.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.HopContract;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** A transfer is a write by the sender and then a read by the receiver. */
abstract class RedisHopContract extends HopContract {
  static Site site;

  @BeforeAll
  static void startServer(@TempDir Path folder) {
    site = new Site(folder);
  }

  @AfterAll
  static void stopServer() {
    site.close();
  }

  abstract void write(String key, String payload) throws Exception;

  /** Runs the step once the read has been given, and before its reply is taken. */
  abstract String read(String service, String key, Step meanwhile) throws Exception;

  /** The key that has a key's seal. */
  abstract String sealOf(String key);

  @Override
  protected String moreDestinations() {
    return "\"table:redis.cache/mail\": {kind: table, carrier: true}";
  }

  @Override
  protected boolean carriesManyMembers() {
    return false;
  }

  @Override
  protected void transfer(String to, String payload) throws Exception {
    transferSlowly(to, payload, () -> {});
  }

  @Override
  protected void transferSlowly(String to, String payload, Step meanwhile) throws Exception {
    String key = newKey();
    unwrapping(() -> write(key, payload));
    receive(to, key, meanwhile);
  }

  @Override
  protected void transferWithFault(String to, String payload, Fault fault) throws Exception {
    String key = newKey();
    String harmless = newKey();
    withReligion(() -> write(key, payload));
    try (Scope scope = sender.enter("entry")) {
      write(harmless, payload);
    }
    try (Jedis plain = site.plain()) {
      byte[] own = sealOf(key).getBytes(UTF_8);
      byte[] other = plain.get(sealOf(harmless).getBytes(UTF_8));
      switch (fault) {
        case MISSING -> plain.set(key, payload);
        case DAMAGED -> plain.setrange(own, 13, new byte[] {77});
        case DOUBLED -> plain.append(own, other);
        case COPIED -> plain.set(own, other);
      }
    }
    receive(to, key, () -> {});
  }

  /** In a request of the receiver's, which starts with no label. */
  private void receive(String to, String key, Step meanwhile) throws Exception {
    Zone zone = mesh.enforcer(to).boundary().open(Label.PUBLIC, "entry");
    try (Scope scope = zone.bind()) {
      unwrapping(() -> arrived(to, read(to, key, meanwhile)));
    }
  }

  private static String newKey() {
    return "mail:" + UUID.randomUUID();
  }

  private static void unwrapping(Step step) throws Exception {
    try {
      step.run();
    } catch (Exception e) {
      FlowException denied = FlowException.behind(e);
      throw denied == null ? e : denied;
    }
  }
}
