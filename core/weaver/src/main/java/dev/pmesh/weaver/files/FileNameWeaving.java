package dev.pmesh.weaver.files;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesArgument;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.CopyOption;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Set;
import java.util.function.Supplier;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Guards the calls that make, empty or rename a file or folder. A name may hold data, and a file
 * should not be emptied for a write that will fail.
 */
@AutoService(Weaving.class)
public final class FileNameWeaving implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    weaver.advise("java.io.FileOutputStream", named("open"), Open.class);
    weaver.advise("java.io.RandomAccessFile", named("open"), Open.class);

    String file = "java.io.File";
    weaver.advise(file, named("createNewFile"), Create.class);
    weaver.advise(file, named("createTempFile").and(takesArguments(3)), Temporary.class);
    weaver.advise(file + "$TempDirectory", named("generateFile"), TemporaryName.class);
    weaver.advise(file, named("mkdir"), OldFolder.class);
    weaver.advise(file, named("renameTo"), Rename.class);

    String provider = "sun.nio.fs.UnixFileSystemProvider";
    weaver.advise(
        provider,
        namedOneOf("newByteChannel", "newFileChannel", "newAsynchronousFileChannel"),
        Channel.class);
    weaver.advise(
        provider, namedOneOf("copy", "move", "createLink", "createSymbolicLink"), Pair.class);
    weaver.advise(provider, named("createDirectory"), Folder.class);
    weaver.advise(
        "java.nio.file.Files", named("copy").and(takesArgument(0, InputStream.class)), Again.class);
    weaver.advise("java.nio.file.CopyMoveHelper", named("copyToForeignTarget"), Again.class);
    // Loading a class may open a file, so this advice must have its classes beforehand.
    Copying.UNDER_WAY.remove();
    weaver.advise("sun.nio.fs.UnixNativeDispatcher", named("open"), Copying.class);
    weaver.advise("sun.nio.fs.UnixUserDefinedFileAttributeView", named("write"), Attribute.class);
  }

  private static void check(Object path) throws IOException {
    Zone zone = Exits.uncheckedWriter();
    if (zone != null) {
      LocalExit file = LocalExit.file(path.toString());
      if (!file.isForNativeCode(zone)) {
        file.checkInPlace(zone);
      }
    }
    forgetIfAbsent(path);
  }

  private static void forgetIfAbsent(Object path) {
    if (Contents.any()) {
      Contents.forgetIfAbsent(Contents.key(path.toString()));
    }
  }

  /** What a file holds goes with it to its new name, whoever gives it that. */
  private static void checkNewName(Label held, Object target, @Nullable String sink)
      throws IOException {
    Zone zone = Exits.uncheckedWriter(held);
    if (zone != null) {
      LocalExit file = LocalExit.file(target.toString()).orElse(sink);
      if (!Exits.isPublic(held) || !file.isForNativeCode(zone)) {
        file.check(zone);
      }
    }
    forgetIfAbsent(target);
  }

  /** A sink's file that is rolled within its folder is still that sink. */
  private static void checkMove(Label held, String source, String target) throws IOException {
    String sink = Exits.isPublic(held) ? null : Contents.sinkAfterMove(source, target);
    if (Contents.LOG.equals(sink)) {
      // A log must roll over whatever the policy has come to say of its older lines.
      checkNewName(Places.labelOf(target) == null ? Label.PUBLIC : held, target, null);
    } else {
      checkNewName(held, target, sink);
    }
    if (Contents.any()) {
      Contents.alias(source, target);
    }
  }

  private static void checkLink(Label held, String existing, String link) throws IOException {
    checkNewName(held, link, null);
    if (Contents.any()) {
      Contents.alias(existing, link);
    }
  }

  /** A link or move that has passed its check, and what its file holds. */
  private record Begun(Label held, @Nullable NewName change) {}

  /**
   * Checks a move or link, and makes the new name known to writers. A write that was checked before
   * that has stored its label, or will check again, so the label is read once more. The first check
   * keeps a name that is refused from blocking any write.
   */
  private static Begun begin(boolean moves, String source, Supplier<String> target)
      throws IOException {
    Label chosen = Names.ofLinksTo(new File(source).getParentFile());
    Label held = Contents.labelUnder(source).join(chosen);
    checkChange(moves, held, source, target.get());
    if (!Exits.everGuarded()) {
      return new Begun(held, null);
    }
    NewName change = NewName.begin(source, target.get());
    boolean passed = false;
    try {
      Contents.stampForNewName(source, target.get());
      Label now = held.join(Contents.labelUnder(source));
      if (!held.covers(now)) {
        checkChange(moves, now, source, target.get());
      }
      Contents.stampAll(source, ofTheChoice(target.get()).join(chosen));
      passed = true;
      return new Begun(now, change);
    } finally {
      if (!passed) {
        endChange(change);
      }
    }
  }

  /** Data may have chosen which file comes into a place, so that has its bringer's label too. */
  private static Label ofTheChoice(String target) {
    Zone zone = Exits.uncheckedWriter();
    return zone == null || Places.labelOf(target) == null ? Label.PUBLIC : zone.label();
  }

  private static void checkChange(boolean moves, Label held, String source, String target)
      throws IOException {
    if (moves) {
      checkMove(held, source, target);
    } else {
      checkLink(held, source, target);
    }
  }

  private static void endChange(@Nullable Object begun) {
    if (begun instanceof NewName change) {
      change.end();
    }
  }

  private static void checkFolder(File folder) throws IOException {
    Zone zone = Exits.uncheckedWriter();
    if (zone != null && !folder.exists()) {
      LocalExit.checkFolder(zone, folder.getPath());
    }
  }

  /** For advice whose start gives what {@link Names#expect} did. */
  abstract static class Naming {
    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Runnable name) {
      if (name != null) {
        name.run();
      }
    }
  }

  static final class Open extends Naming {
    /** {@link RandomAccessFile}'s mode for reading only. A stream's second argument is a flag. */
    private static final Integer READ_ONLY = 1;

    @Advice.OnMethodEnter(inline = false)
    static @Nullable Runnable enter(
        @Advice.Argument(0) String path, @Advice.AllArguments Object[] arguments)
        throws FileNotFoundException {
      try {
        if (READ_ONLY.equals(arguments[1])) {
          return null;
        }
        check(path);
        return Names.expect(path);
      } catch (IOException denied) {
        throw (FileNotFoundException)
            new FileNotFoundException(denied.getMessage()).initCause(denied.getCause());
      }
    }
  }

  static final class Create extends Naming {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Runnable enter(@Advice.This File file) throws IOException {
      checkNewName(Label.PUBLIC, file, null);
      return Names.expect(file);
    }
  }

  static final class Temporary {
    private static final ThreadLocal<@Nullable Runnable> NAME = new ThreadLocal<>();

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit() {
      Naming.exit(NAME.get());
      NAME.remove();
    }

    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.Argument(0) String prefix, @Advice.Argument(2) @Nullable File folder)
        throws IOException {
      check(
          new File(
              folder != null ? folder.getPath() : System.getProperty("java.io.tmpdir"), prefix));
    }
  }

  static final class TemporaryName {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Return File file) {
      Temporary.exit();
      Temporary.NAME.set(Names.expect(file));
    }
  }

  /** It and {@link Rename} declare no exception, and their false is commonly ignored. */
  static final class OldFolder extends Naming {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Runnable enter(@Advice.This File folder) {
      try {
        checkFolder(folder);
        return Names.expect(folder);
      } catch (IOException denied) {
        throw new UncheckedIOException(denied);
      }
    }
  }

  static final class Rename {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object[] enter(@Advice.This File source, @Advice.Argument(0) File target) {
      try {
        NewName change = begin(true, source.getPath(), target::getPath).change();
        return new @Nullable Object[] {change, Names.expectFrom(source, target)};
      } catch (IOException denied) {
        throw new UncheckedIOException(denied);
      }
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object[] begun) {
      endChange(begun[0]);
      Naming.exit((Runnable) begun[1]);
    }
  }

  static final class Channel extends Naming {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Runnable enter(
        @Advice.Argument(0) Path path, @Advice.Argument(1) Set<?> options) throws IOException {
      if (options.contains(StandardOpenOption.WRITE)
          || options.contains(StandardOpenOption.APPEND)) {
        check(path);
        return Names.expect(path);
      }
      return null;
    }
  }

  /** These replace a file by deleting it first. */
  static final class Again extends Naming {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Runnable enter(@Advice.Argument(1) Path target) throws IOException {
      return Names.expectAgain(target);
    }
  }

  /** A link is named first, and a copy last. */
  static final class Pair {
    /** Gives the arrival, the change of names and the new name that it has begun, if any. */
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object[] enter(
        @Advice.Origin("#m") String method,
        @Advice.Argument(0) Path first,
        @Advice.Argument(1) Path second,
        @Advice.AllArguments Object[] arguments)
        throws IOException {
      if (!method.startsWith("create")) {
        failIfInTheWay(first, second, (CopyOption[]) arguments[2]);
      }
      Label held = Label.PUBLIC;
      NewName change = null;
      switch (method) {
        case "createLink" -> change = begin(false, second.toString(), first::toString).change();
        case "createSymbolicLink" -> {
          Path existing = first.resolveSibling(second);
          checkNewName(Contents.labelUnder(existing.toString()), first, null);
          if (Contents.any()) {
            Contents.alias(existing.toString(), first.toString());
          }
        }
        case "copy" -> {
          held = Contents.labelOf(first.toString()).join(Names.ofLinksTo(first.toFile()));
          checkNewName(held, second, null);
          held = held.join(ofTheChoice(second.toString()));
        }
        // To another file system, a move is a copy.
        default -> {
          Begun move = begin(true, first.toString(), second::toString);
          held = move.held();
          change = move.change();
        }
      }
      Runnable name =
          switch (method) {
            case "createSymbolicLink" -> Names.expect(first);
            case "createLink" -> Names.expectFrom(second, first);
            default -> Names.expectFrom(first, second);
          };
      Contents.Arrival arrival =
          Exits.isPublic(held) || isAFolder(first)
              ? null
              : new Contents.Arrival(second.toString(), held);
      if (arrival != null) {
        Copying.UNDER_WAY.set(new Copying(second, held));
      }
      return new @Nullable Object[] {arrival, change, name};
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.Origin("#m") String method,
        @Advice.Argument(0) Path first,
        @Advice.Argument(1) Path second,
        @Advice.Enter @Nullable Object[] begun,
        @Advice.Thrown @Nullable Throwable failure)
        throws IOException {
      if (begun[0] instanceof Contents.Arrival arrival) {
        Copying.UNDER_WAY.remove();
        arrival.end(failure != null);
      }
      endChange(begun[1]);
      Naming.exit((Runnable) begun[2]);
      if (failure != null) {
        return;
      }
      if (method.equals("copy") && !isAFolder(first)) {
        // The original may have gained more meanwhile.
        Label copied = Contents.labelOf(first.toString());
        Contents.expect(second.toString(), copied);
        if (Exits.isPublic(copied)
            && Places.labelOf(second.toString()) != null
            && !Files.isSymbolicLink(second)) {
          Contents.stamp(second.toString(), copied);
        }
        LastWrite.copied(second.toString());
      }
      Places places = method.equals("createSymbolicLink") ? Places.now() : null;
      if (places != null) {
        places.noteLinks();
      }
      if (!method.startsWith("create")) {
        Contents.arrived(second.toString());
      }
    }

    /** Fails as the JDK would, before the file that is in the way has been given a label. */
    private static void failIfInTheWay(Path source, Path target, CopyOption[] options)
        throws IOException {
      if (Contents.anyLabel()
          && !Arrays.asList(options).contains(StandardCopyOption.REPLACE_EXISTING)
          && !Arrays.asList(options).contains(StandardCopyOption.ATOMIC_MOVE)
          && Files.exists(target)
          && Files.exists(source)
          && !Exits.isPublic(Contents.labelOf(source.toString()))
          && !Files.isSameFile(source, target)) {
        throw new FileAlreadyExistsException(target.toString());
      }
    }

    private static boolean isAFolder(Path path) {
      return new File(path.toString()).isDirectory();
    }
  }

  /** A user-defined attribute holds any bytes. */
  static final class Attribute {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("file") Path file) throws IOException {
      check(file);
      Zone zone = Exits.uncheckedWriter();
      if (zone != null) {
        ListingWeaving.ofAttributes(file).add(zone.label(), null);
      }
    }
  }

  static final class Folder extends Naming {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Runnable enter(@Advice.Argument(0) Path folder) throws IOException {
      checkFolder(new File(folder.toString()));
      return Names.expect(folder);
    }
  }
}
