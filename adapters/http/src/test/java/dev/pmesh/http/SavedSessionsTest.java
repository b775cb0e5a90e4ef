package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.pki.Authority;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.testkit.TestMesh;
import jakarta.servlet.http.HttpSession;
import java.io.ByteArrayOutputStream;
import java.io.ObjectOutputStream;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.crypto.Cipher;
import javax.crypto.CipherOutputStream;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.apache.catalina.Context;
import org.apache.catalina.Session;
import org.apache.catalina.session.DataSourceStore;
import org.apache.catalina.session.FileStore;
import org.apache.catalina.session.StandardManager;
import org.apache.catalina.startup.Tomcat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavedSessionsTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        web: {kind: service, carrier: true}
        "file:%s/matchmaking": {kind: sink, purposes: [matchmaking]}
        "file:%<s/swapped/*": {kind: sink, purposes: [matchmaking]}
        "file:%<s/ads": {kind: sink, purposes: [ads]}
      sources:
        entry: []
      """;

  private @TempDir Path dir;
  private final Tomcat tomcat = new Tomcat();
  private final StandardManager manager = new StandardManager();
  private TestMesh mesh;
  private Enforcer web;
  private Exits exits;
  private Context context;
  private Session session;

  @BeforeEach
  void fillASession() throws Exception {
    mesh = TestMesh.start(POLICY.formatted(dir));
    web = mesh.enforcer("web");
    exits = Exits.guard(web.gate());
    System.setProperty("catalina.home", dir.toString());
    tomcat.setBaseDir(dir.toString());
    tomcat.setSilent(true);
    context = tomcat.addContext("", null);
    context.setManager(manager);
    context.addServletContainerInitializer(
        (classes, servlets) -> new MeshFilter(web).register(servlets), null);
    tomcat.start();
    session = manager.createSession(null);
    try (Scope task = task();
        Scope scope = web.enter("entry")) {
      session.getSession().setAttribute("theme", "dark");
      Zone.current().join(mesh.label("religion"), "members");
      session.getSession().setAttribute("faith", "quaker");
    }
  }

  /** Keeps data from the test's thread, which goes on to stop and start the server. */
  private static Scope task() {
    return Custody.NONE.resume(Custody.Tenure.CALLBACK);
  }

  @AfterEach
  void stop() throws Exception {
    tomcat.stop();
    tomcat.destroy();
    exits.close();
    mesh.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"matchmaking", "ads", "unlisted"})
  void aFileGetsTheAttributesThatItMayHave(String name) throws Exception {
    String id = session.getId();
    manager.setPathname(dir.resolve(name).toString());
    context.stop();
    String saved;
    try (Scope task = task()) {
      saved = Files.readString(dir.resolve(name), ISO_8859_1);
    }
    boolean allowed = name.equals("matchmaking");
    assertThat(saved).contains("dark");
    assertThat(List.of(saved.contains("faith"), saved.contains("quaker"))).containsOnly(allowed);

    context.start();
    try (Scope scope = web.enter("entry")) {
      HttpSession loaded = manager.findSession(id).getSession();
      assertThat(loaded.getAttribute("theme")).isEqualTo("dark");
      assertThat(loaded.getAttribute("faith")).isEqualTo(allowed ? "quaker" : null);
      assertThat(Zone.current().label().covers(mesh.label("religion"))).isEqualTo(allowed);
    }
  }

  private void startWithALease() throws Exception {
    mesh.restoreLeases();
    assertThat(web.awaitLease(Duration.ofMinutes(1))).isTrue();
    context.start();
  }

  private void loseTheLease() {
    mesh.dropLeases();
    await().until(() -> !web.awaitLease(Duration.ZERO));
  }

  @Test
  void aStopWithNoLeaseKeepsEverythingFromTheFilesReadersAndLosesNothing() throws Exception {
    String id = session.getId();
    manager.setPathname(dir.resolve("matchmaking").toString());
    loseTheLease();
    context.stop();
    try (Scope task = task()) {
      assertThat(dir.resolve("matchmaking"))
          .content(ISO_8859_1)
          .contains("dark")
          .doesNotContain("faith", "quaker");
    }
    startWithALease();
    try (Scope task = task();
        Scope scope = web.enter("entry")) {
      HttpSession loaded = manager.findSession(id).getSession();
      assertThat(loaded.getAttribute("theme")).isEqualTo("dark");
      assertThat(scope.zone().label()).isEqualTo(Label.PUBLIC);
      assertThat(loaded.getAttribute("faith")).isEqualTo("quaker");
      assertThat(scope.zone().label()).isEqualTo(mesh.label("religion"));
      assertThat(Collections.list(loaded.getAttributeNames())).containsOnly("theme", "faith");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatIsReplacedDuringSuchAStopLosesNothing(boolean startsCutOff) throws Exception {
    String id = session.getId();
    manager.setPathname(dir.resolve("matchmaking").toString());
    loseTheLease();
    context.stop();
    replaceTheKey();
    if (startsCutOff) {
      context.start();
      HttpSession unopened = manager.findSession(id).getSession();
      assertThatThrownBy(() -> unopened.getAttribute("faith")).isInstanceOf(RefusedException.class);
      context.stop();
      context.start();
    }
    startWithALease();
    try (Scope task = task();
        Scope scope = web.enter("entry")) {
      assertThat(manager.findSession(id).getSession().getAttribute("faith")).isEqualTo("quaker");
      assertThat(scope.zone().label()).isEqualTo(mesh.label("religion"));
    }
  }

  @Test
  void norDoesOneThatIsReplacedAfterARunThatNeverReachedTheRoots() throws Exception {
    String id = session.getId();
    manager.setPathname(dir.resolve("matchmaking").toString());
    context.stop();
    replaceTheKey();
    loseTheLease();
    try (Scope task = task()) {
      context.start();
      context.stop();
      assertThat(dir.resolve("matchmaking")).content(ISO_8859_1).doesNotContain("quaker");
    }
    replaceTheKey();
    startWithALease();

    try (Scope task = task();
        Scope scope = web.enter("entry")) {
      HttpSession loaded = manager.findSession(id).getSession();
      assertThat(loaded.getAttribute("faith")).isEqualTo("quaker");
      assertThat(scope.zone().label()).isEqualTo(mesh.label("religion"));
      assertThat(Collections.list(loaded.getAttributeNames())).containsOnly("theme", "faith");
    }
  }

  private void replaceTheKey() throws Exception {
    Credentials credentials = web.credentials();
    Object former = privateKey();
    var unused = Authority.open(dir.resolve("ca")).issue(credentials.identity(), credentials.dir());
    await().atMost(Duration.ofMinutes(1)).until(() -> !privateKey().equals(former));
  }

  private PrivateKey privateKey() {
    var keys = web.credentials().keyManager();
    return keys.getPrivateKey(keys.chooseServerAlias("", null, null));
  }

  @Test
  void credentialsThatHaveBeenCollectedDoNotKeepSessionsFromLoading() throws Exception {
    String id = session.getId();
    manager.setPathname(dir.resolve("matchmaking").toString());
    loseTheLease();
    context.stop();
    WeakReference<Credentials> former = formerOwner();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              System.gc();
              return former.refersTo(null);
            });
    startWithALease();

    try (Scope task = task();
        Scope scope = web.enter("entry")) {
      assertThat(manager.findSession(id)).isNotNull();
      assertThat(manager.findSession(id).getSession().getAttribute("faith")).isEqualTo("quaker");
    }
  }

  private WeakReference<Credentials> formerOwner() throws Exception {
    Credentials credentials = Credentials.load(web.credentials().dir());
    LockedAttributes.mayBeFor(credentials);
    return new WeakReference<>(credentials);
  }

  @Test
  void anIdleSessionIsNotSwappedOutInPartForWantOfALease() throws Exception {
    FileStore store = new FileStore();
    store.setManager(manager);
    store.setDirectory(dir.resolve("swapped").toString());
    loseTheLease();
    assertThatIOException()
        .isThrownBy(() -> store.save(session))
        .withCauseInstanceOf(RefusedException.class);

    mesh.restoreLeases();
    assertThat(web.awaitLease(Duration.ofMinutes(1))).isTrue();
    store.save(session);
    try (Scope task = task()) {
      assertThat(dir.resolve("swapped/" + session.getId() + ".session"))
          .content(ISO_8859_1)
          .contains("quaker");
    }
  }

  @Test
  void aDatabaseIsSentASessionUnderItsLabels() throws Exception {
    List<Label> senders = new ArrayList<>();
    DataSourceStore store =
        new DataSourceStore() {
          @Override
          protected Connection getConnection() {
            senders.add(Custody.current().label());
            return null;
          }
        };
    store.setManager(manager);
    store.save(session);
    store.save(manager.createSession(null));
    assertThat(senders).containsExactly(mesh.label("religion"), Label.PUBLIC);
  }

  /** A stored sample would need a stored private key, so this writes format 1 by itself. */
  private ByteArrayOutputStream lockedInFormat1() throws Exception {
    Mac hmac = Mac.getInstance("HmacSHA256");
    hmac.init(new SecretKeySpec(privateKey().getEncoded(), "HmacSHA256"));
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    byte[] nonce = new byte[12];
    cipher.init(
        Cipher.ENCRYPT_MODE,
        new SecretKeySpec(hmac.doFinal("pmesh.locked".getBytes(ISO_8859_1)), "AES"),
        new GCMParameterSpec(128, nonce));
    var locked = new ByteArrayOutputStream();
    locked.write(1);
    locked.write(nonce);
    try (var out = new ObjectOutputStream(new CipherOutputStream(locked, cipher))) {
      out.writeObject(new HashMap<>(Map.of("faith", "quaker")));
    }
    return locked;
  }

  @Test
  void lockedAttributesOfFormat1AfterTheKeyIsReplaced() throws Exception {
    replaceTheKey(); // The registry has only the service's first key.
    byte[] locked = lockedInFormat1().toByteArray();
    ClassLoader loader = getClass().getClassLoader();
    assertThat(LockedAttributes.unlock(locked, loader)).containsKey("faith");
    replaceTheKey();
    Throwable failure = catchThrowable(() -> LockedAttributes.unlock(locked, loader));
    ExpectedFailure.of("sessions-lost-with-key", () -> assertThat(failure).isNull());
  }

  @Test
  void lockedAttributesOfFormat1Open() throws Exception {
    ByteArrayOutputStream locked = lockedInFormat1();
    ClassLoader loader = getClass().getClassLoader();
    assertThat(LockedAttributes.unlock(locked.toByteArray(), loader))
        .containsEntry("faith", "quaker");
    locked.write(0);
    assertThatIOException()
        .isThrownBy(() -> LockedAttributes.unlock(locked.toByteArray(), loader))
        .withMessageContaining("damaged");
  }
}
