package dev.pmesh.control.ledger;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.link.TextEdits;
import dev.pmesh.protocol.wire.NewVersion;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Every version as a delta, oldest first, and the newest ones' texts for rolling back to. */
public record History(List<NewVersion> versions) {
  private static final long TEXT_BYTES_KEPT = 16 << 20;

  /** Then a text is stored whole again, which bounds the work of reading one. */
  private static final int MOST_EDITS_IN_A_ROW = 63;

  public History {
    versions = List.copyOf(versions);
  }

  /** The newest version that passes the test. */
  public Optional<NewVersion> last(Predicate<NewVersion> test) {
    return versions.stream().filter(test).reduce((older, newer) -> newer);
  }

  /** The version with this number, which must exist. */
  public NewVersion version(long number) {
    return last(version -> version.getInfo().getVersion() == number)
        .orElseThrow(
            Status.NOT_FOUND.withDescription("there is no version " + number)::asRuntimeException);
  }

  /** Rebuilds a version from the deltas. */
  public Policy policy(long version) {
    return Streams.stream(policies(version)).reduce(Policy.EMPTY, (older, newer) -> newer);
  }

  /** Rebuilds each version up to this one in turn, and keeps only the last. */
  public Iterable<Policy> policies(long upTo) {
    return () ->
        new AbstractIterator<>() {
          private final Iterator<NewVersion> deltas = versions.iterator();
          private Policy policy = Policy.EMPTY;

          @Override
          protected @Nullable Policy computeNext() {
            NewVersion next = Iterators.getNext(deltas, null);
            if (next == null || next.getInfo().getVersion() > upTo) {
              return endOfData();
            }
            policy = policy.applyDelta(next.getDelta().toByteArray());
            return policy;
          }
        };
  }

  /** Whether the roots were ever restored, so that versions and flows may be missing. */
  public boolean hasHoles() {
    return versions.stream().anyMatch(History::followsAHole);
  }

  /** Whether versions may have been lost between this one and the next that is here. */
  public boolean hasHoleAfter(long version) {
    return versions.stream().anyMatch(next -> next.getReplaces() == version && followsAHole(next));
  }

  /** Whether it is that of a resume. */
  public static boolean followsAHole(NewVersion version) {
    return version.getInfo().getVersion() != version.getReplaces() + 1;
  }

  public static ByteString gzip(String yaml) {
    ByteString.Output bytes = ByteString.newOutput();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(yaml.getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteString();
  }

  /** A version's text, unless it has been dropped. */
  public Optional<String> yaml(NewVersion version) {
    return text(version).map(text -> new String(text, StandardCharsets.UTF_8));
  }

  /** The same in UTF-8. */
  public Optional<byte[]> text(NewVersion version) {
    if (version.hasEdit()) {
      return last(earlier -> earlier.getInfo().getVersion() == version.getReplaces())
          .flatMap(this::text)
          .flatMap(earlier -> TextEdits.apply(earlier, version.getEdit()));
    }
    if (version.getGzippedYaml().isEmpty()) {
      return Optional.empty();
    }
    try (InputStream in = new GZIPInputStream(version.getGzippedYaml().newInput())) {
      return Optional.of(in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether the next version's text may be stored as an edit. */
  public boolean takesAnEdit() {
    return Lists.reverse(versions).stream().takeWhile(NewVersion::hasEdit).count()
        < MOST_EDITS_IN_A_ROW;
  }

  /** The first edition that has a version, which must exist. */
  public long edition(long version) {
    return Math.max(version, version(version).getEdition());
  }

  /** The version that an edition has. */
  public long versionAt(long edition) {
    for (NewVersion version : Lists.reverse(versions)) {
      if (Math.max(version.getInfo().getVersion(), version.getEdition()) <= edition) {
        return version.getInfo().getVersion();
      }
    }
    return 0;
  }

  History with(NewVersion version, long edition) {
    List<NewVersion> all = new ArrayList<>(versions);
    boolean same = edition == version.getInfo().getVersion();
    all.add(same ? version : version.toBuilder().setEdition(edition).build());
    long bytes = 0;
    boolean needed = false;
    for (int i = all.size() - 1; i >= 0 && textBytes(all.get(i)) > 0; i--) {
      bytes += textBytes(all.get(i));
      // An edit that is kept needs the text before it.
      if (bytes > TEXT_BYTES_KEPT && !needed) {
        all.set(i, all.get(i).toBuilder().clearGzippedYaml().clearEdit().build());
      }
      needed = all.get(i).hasEdit();
    }
    return new History(all);
  }

  private static int textBytes(NewVersion version) {
    return version.hasEdit()
        ? 1 + version.getEdit().getSerializedSize()
        : version.getGzippedYaml().size();
  }
}
