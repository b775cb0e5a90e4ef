package dev.pmesh.control.root;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.control.ledger.History;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.internal.lease.FormatsInUse;
import dev.pmesh.protocol.internal.link.TextEdits;
import dev.pmesh.protocol.wire.NewVersion;
import dev.pmesh.protocol.wire.TextEdit;
import dev.pmesh.protocol.wire.VersionInfo;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keeps the current policy's text at hand, so that the next can come and be stored as an edit. */
final class PolicyTexts {
  /** The version of {@link Format#ROOTS_STATE} whose history may have edits. */
  private static final int WITH_EDITS = 2;

  /** A shorter text is compressed in under a millisecond. */
  private static final int LONG_TEXT = 64 << 10;

  private static final class Known {
    final VersionInfo of;
    final byte[] text;

    Known(VersionInfo of, byte[] text) {
      this.of = of;
      this.text = text;
    }
  }

  private volatile @Nullable Known last;

  /** Call it only once that version is committed. */
  void note(VersionInfo committed, byte[] text) {
    last = new Known(committed, text);
  }

  /** The text that an edit makes of a version's, if that is here and the edit fits it. */
  Optional<String> edited(History history, long version, TextEdit edit) {
    return of(history, version)
        .flatMap(text -> TextEdits.apply(text, edit))
        .map(text -> new String(text, UTF_8));
  }

  /** The edit to store in place of the text of the version after this one, if one will do. */
  Optional<TextEdit> toStore(Ledger.View view, History history, byte[] text) {
    long version = view.policy().version();
    return text.length > LONG_TEXT
            && FormatsInUse.mayWrite(view.directory().getFormats(), Format.ROOTS_STATE, WITH_EDITS)
            && history.takesAnEdit()
        ? of(history, version).flatMap(current -> TextEdits.between(current, text))
        : Optional.empty();
  }

  private Optional<byte[]> of(History history, long version) {
    Optional<NewVersion> stored = history.last(one -> one.getInfo().getVersion() == version);
    Known known = last;
    if (stored.isPresent() && known != null && known.of.equals(stored.get().getInfo())) {
      return Optional.of(known.text);
    }
    Optional<byte[]> text = stored.flatMap(history::text);
    text.ifPresent(found -> note(stored.orElseThrow().getInfo(), found));
    return text;
  }
}
