package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.stores.Child;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Three copies go back to their last second, and the writer has died with them. */
class UnseenRollbackTest extends SiteWithNotes {
  private static final String TOKEN = "sql/members/token";
  private static final String REACH = "sql/members/reach";

  @Test
  void aRowKeepsTheLabelOfItsLostWrite() throws Exception {
    List<Place> copies = cluster.places(Kind.DATABASE);
    byte[] token = kept(TOKEN);
    copies.stream().map(cluster::child).forEach(Child::pause);
    snapshot(copies);
    copies.stream().map(cluster::child).forEach(Child::resume);
    eventually(() -> run("app", "edit-faith", "UPDATE notes SET text = 'Quaker' WHERE id = 1"));
    kill(copies);
    // A writer that is killed leaves neither of these.
    putBack(TOKEN, token);
    putBack(REACH, ByteBuffer.allocate(17).put((byte) 1).array());
    keepCountsInSnapshots(copies);
    rollBack(copies);
    start(copies);
    cluster.awaitReady();

    AtomicBoolean served = new AtomicBoolean();
    eventually(
        () -> {
          Throwable refusal = catchThrowable(() -> read(1));
          served.set(refusal == null);
          if (refusal != null) {
            assertThat(refusal).hasMessageFindingMatch("pmesh sql vouch|blocked by");
          }
        });
    ExpectedFailure.of("unseen-rollbacks", () -> assertThat(served).isFalse());
  }

  private byte[] kept(String key) {
    return admin.registry().get(key).orElse(null);
  }

  private void putBack(String key, byte[] value) {
    assertThat(admin.registry().compareAndSet(key, kept(key), value)).isTrue();
  }
}
