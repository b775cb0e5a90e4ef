package dev.pmesh.weaver.files;

import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.nameStartsWith;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.not;

import com.google.common.collect.MapMaker;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.Weaver;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Gives the JDK's buffering readers the label of all that has filled them, for any code that takes
 * from them later. A reader has it before its buffer shows the bytes to another thread.
 */
public final class ReadAhead {
  private static final Map<Object, Label> HELD = new MapMaker().weakKeys().makeMap();

  /** The readers that this thread is filling, the innermost last. */
  private static final ThreadLocal<@Nullable List<Object>> FILLING = new ThreadLocal<>();

  private static volatile boolean following;
  private static volatile boolean anyHeld;

  private ReadAhead() {}

  static void declare(Weaver weaver) {
    // The method of each that fills its buffer.
    Map.of(
            "java.io.BufferedInputStream", "fill",
            "java.io.BufferedReader", "fill",
            "java.io.ObjectInputStream$BlockDataInputStream", "refill",
            "java.io.PushbackInputStream", "read",
            "java.io.PushbackReader", "read",
            "java.util.zip.InflaterInputStream", "fill",
            "javax.crypto.CipherInputStream", "getMoreData",
            "sun.nio.cs.StreamDecoder", "readBytes")
        .forEach(
            (reader, fill) -> {
              weaver.advise(reader, named(fill), Fill.class);
              weaver.advise(reader, nameStartsWith("read").and(not(named("ready"))), Take.class);
            });
    weaver.adviseIfPresent(
        "java.io.BufferedInputStream", namedOneOf("transferTo", "implTransferTo"), Transfer.class);
    weaver.adviseIfPresent("java.io.PushbackInputStream", named("transferTo"), Transfer.class);
    // The streams of an archive's entries have a fill of their own.
    weaver.advise("java.util.zip.InflaterInputStream", named("read"), Fill.class);
    String scanner = "java.util.Scanner";
    weaver.advise(scanner + "$FindSpliterator", named("nextInBuffer"), Find.class);
    weaver.advise(scanner, named("readInput"), Fill.class);
    weaver.advise(
        scanner,
        nameMatches("(next|hasNext|find|match).*").and(isPublic()).or(named("findPatternInBuffer")),
        Take.class);
  }

  /** Loading a class may use these readers, so the advice must have its own classes beforehand. */
  public static void follow() {
    Object reader = new Object();
    Contents.gain(HELD.merge(reader, Label.PUBLIC, Label::join));
    HELD.remove(reader);
    FILLING.set(FILLING.get());
    following = true;
  }

  /** This thread has read such data. */
  static void add(Label read) {
    List<Object> readers = FILLING.get();
    for (int i = 0; readers != null && i < readers.size(); i++) {
      HELD.merge(readers.get(i), read, Label::join);
      anyHeld = true;
    }
  }

  static final class Fill {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable List<Object> enter(@Advice.This Object reader) {
      if (!following) {
        return null;
      }
      List<Object> readers = FILLING.get();
      if (readers == null) {
        readers = new ArrayList<>();
        FILLING.set(readers);
      }
      readers.add(reader);
      return readers;
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable List<Object> readers) {
      if (readers != null) {
        readers.remove(readers.size() - 1);
      }
    }
  }

  static final class Take {
    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.This Object reader) {
      if (anyHeld) {
        Contents.gain(HELD.get(reader));
      }
    }
  }

  /** {@code findAll} matches in the scanner's buffer by itself, and then calls its consumer. */
  static final class Find {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.FieldValue("this$0") Object scanner) {
      Take.exit(scanner);
    }
  }

  /** The buffer is written on before the call returns. */
  static final class Transfer {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object reader) {
      Take.exit(reader);
    }
  }
}
