package dev.pmesh.redis.internal;

import com.google.common.primitives.Ints;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says why a server cannot be guarded, and what to do about it. */
final class ServerCheck {
  private static final int OLDEST = 7;

  private ServerCheck() {}

  /** By its reply to HELLO. Null if there is no such cause. */
  static @Nullable String ofHello(Object reply) {
    if (!(reply instanceof List<?> fields)) {
      return Reply.fails(reply, "ERR") ? tooOld("before 6.2") : null;
    }
    for (int at = 0; at + 1 < fields.size(); at += 2) {
      String field = Reply.text(fields.get(at));
      if (field.equals("version")) {
        String version = Reply.text(fields.get(at + 1));
        Integer major = Ints.tryParse(version.replaceFirst("\\..*", ""));
        if (major == null || major < OLDEST) {
          return tooOld(version);
        }
      } else if (field.equals("mode") && !Reply.text(fields.get(at + 1)).equals("standalone")) {
        return "this Redis runs in %s mode, where no script reaches all of a command's keys and labels: connect to a standalone server"
            .formatted(Reply.text(fields.get(at + 1)));
      }
    }
    return null;
  }

  /** By its reply to the script. */
  static @Nullable String ofScript(Object reply) {
    return Reply.fails(reply, "NOPERM") || Reply.fails(reply, "ERR")
        ? "this Redis user cannot run scripts, which change a key and its label together: allow it +eval +evalsha"
        : null;
  }

  private static String tooOld(String version) {
    return "this Redis is of version %s, and cannot let a label expire with its key: upgrade it to 7.0 or later"
        .formatted(version);
  }
}
