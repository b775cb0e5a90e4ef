package dev.pmesh.weaver.logs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.enforcer.exits.Logs;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.weaver.files.LocalExit;
import dev.pmesh.weaver.files.UnmarkedLog;
import dev.pmesh.weaver.runtime.Internals;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Standard output and error, which are the service's log. A write to them throws no denial. */
public final class StandardStreams {
  /**
   * The zone, or in none the label, whose unfinished line has its notice already. {@code printf}
   * writes in pieces.
   */
  private static final ThreadLocal<@Nullable Object> TOLD = new ThreadLocal<>();

  private StandardStreams() {}

  public static boolean include(FileDescriptor file) {
    return file == FileDescriptor.out || file == FileDescriptor.err;
  }

  public static void write(FileOutputStream out, ByteBuffer bytes, Zone zone) throws IOException {
    String notice;
    try (HandOver handOver = Exits.rest(zone, Logs.sink(zone))) {
      LocalExit.willPrint(out.getFD(), handOver.label());
      if (StreamWrites.write(out, bytes, handOver)) {
        return;
      }
      throw Exits.outcome(handOver.obstacle());
    } catch (FlowException denied) {
      notice = Withheld.MESSAGE + Logs.why(zone, denied);
    } catch (UnmarkedLog refused) {
      notice = withheldFor(refused);
    }
    Object writer = Zone.find().isPresent() ? zone : zone.label();
    if (!writer.equals(TOLD.get())) {
      notice(out, notice);
    }
    TOLD.set(bytes.hasRemaining() && bytes.get(bytes.limit() - 1) != '\n' ? writer : null);
  }

  public static String withheldFor(UnmarkedLog refused) {
    return Withheld.MESSAGE + " [" + refused.getMessage() + "]";
  }

  public static void notice(FileOutputStream out, String text) throws IOException {
    try (Pass notice = Pass.withoutData()) {
      byte[] line = (text + System.lineSeparator()).getBytes(UTF_8);
      Internals.write(out, line, 0, line.length);
    }
  }
}
