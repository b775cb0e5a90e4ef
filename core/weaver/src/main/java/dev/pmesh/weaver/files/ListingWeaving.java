package dev.pmesh.weaver.files;

import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesArgument;

import com.google.auto.service.AutoService;
import com.google.common.base.Splitter;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.authors.Family;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.util.List;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;
import org.jspecify.annotations.Nullable;

/** Raises code that is shown files' {@link Names} or their user-defined attributes. */
@AutoService(Weaving.class)
public final class ListingWeaving implements Weaving {
  private static final String ORIGIN = "a file's name";

  @Override
  public void declare(Weaver weaver) {
    weaver.advise("java.io.File", named("normalizedList"), All.class);
    weaver.advise(
        "sun.nio.fs.UnixDirectoryStream$UnixDirectoryIterator", named("readNextEntry"), Next.class);
    weaver.advise("sun.nio.fs.UnixFileSystemProvider", named("readSymbolicLink"), Target.class);
    weaver.advise("sun.nio.fs.UnixDirectoryStream", isConstructor(), Filter.class);
    weaver.advise("sun.nio.fs.UnixPath", named("toRealPath"), Resolve.class);
    weaver.advise("java.io.File", named("getCanonicalPath"), Resolve.class);
    for (String stream : List.of("FileInputStream", "FileOutputStream", "RandomAccessFile")) {
      weaver.advise("java.io." + stream, named("open"), Follow.class);
    }
    weaver.advise("sun.nio.fs.UnixNativeDispatcher", namedOneOf("open", "opendir"), Follow.class);
    weaver.advise("sun.nio.fs.UnixNativeDispatcher", named("openat"), FollowFrom.class);
    weaver.advise(
        "sun.nio.fs.UnixFileAttributes",
        named("get").and(takesArgument(1, boolean.class)),
        Stat.class);
    weaver.advise("java.io.File", namedOneOf("length", "lastModified"), OldStat.class);
    weaver.advise("java.util.zip.ZipFile$Source", named("get"), Follow.class);
    weaver.advise("sun.nio.fs.AbstractWatchKey", named("pollEvents"), Events.class);
    weaver.advise(
        "sun.nio.fs.UnixUserDefinedFileAttributeView",
        namedOneOf("list", "size", "read").and(isPublic()),
        Attributes.class);
  }

  static StoredLabel ofAttributes(Path file) {
    return StoredLabel.of(file.toString()).ofIts("attributes");
  }

  private static void show(File entry) {
    try {
      Label label = Exits.everGuarded() ? Names.labelOf(entry) : Label.PUBLIC;
      if (!Exits.isPublic(label) && !isForTheMesh()) {
        Contents.gain(label, ORIGIN);
      }
    } catch (IOException damaged) {
      if (!isForTheMesh()) {
        throw new UncheckedIOException(damaged);
      }
    }
  }

  /**
   * The guard itself searches folders for links, and a test runner clears them. Neither shows a
   * name.
   */
  private static boolean isForTheMesh() {
    return Callers.walk(
        frames ->
            frames
                .<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                .dropWhile(
                    type ->
                        type.getClassLoader() == null || type.getNestHost() == ListingWeaving.class)
                .limit(1)
                .anyMatch(type -> Author.of(type) == Author.PLUMBING || Family.LAUNCHED.has(type)));
  }

  private static void showLinksTo(File path) throws IOException {
    Label label = Names.ofLinksTo(path);
    if (!Exits.isPublic(label) && !isForTheMesh()) {
      Contents.gain(label, ORIGIN);
    }
  }

  /** What is opened tells where the links on its path lead. They may change during the call. */
  static final class Follow {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.Argument(0) Object path) {
      String name = path.toString();
      if (!Exits.everGuarded() || CodeFiles.isBeingLoaded(name) || Pass.current() != null) {
        return;
      }
      try {
        showLinksTo(new File(name));
      } catch (IOException damaged) {
        throw new UncheckedIOException(damaged);
      }
    }

    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Argument(0) Object path) {
      enter(path);
    }
  }

  /** A secure directory stream opens by a name below its folder's descriptor. */
  static final class FollowFrom {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.Argument(0) int folder, @Advice.Argument(1) byte[] name) {
      if (Exits.everGuarded()) {
        Path from = Path.of(Contents.key(Contents.pathTo(folder)));
        Follow.enter(from.resolve(StoredLabel.pathOf(name)));
      }
    }

    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Argument(0) int folder, @Advice.Argument(1) byte[] name) {
      enter(folder, name);
    }
  }

  /** A size or a time may tell which file a link leads to. */
  static final class Stat {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Argument(0) Object path, @Advice.Argument(1) boolean follows) {
      if (follows) {
        Follow.enter(path);
      }
    }
  }

  static final class OldStat {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This File file) {
      Follow.enter(file.getPath());
    }
  }

  static final class All {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This File folder, @Advice.Return String @Nullable [] names) {
      Follow.enter(folder);
      for (int i = 0; names != null && i < names.length; i++) {
        show(new File(folder, names[i]));
      }
    }
  }

  static final class Next {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Return @Nullable Path entry) {
      if (entry != null) {
        show(new File(entry.toString()));
      }
    }
  }

  /** The JDK's own filters show the entries that they skip to nobody. */
  static final class Filter {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(2))
    static DirectoryStream.@Nullable Filter<Path> enter(
        @Advice.Argument(2) DirectoryStream.@Nullable Filter<Path> filter) {
      if (filter == null || filter.getClass().getClassLoader() == null) {
        return filter;
      }
      return entry -> {
        Next.exit(entry);
        return filter.accept(entry);
      };
    }
  }

  /** A real path tells where each link on the way leads, and names that its asker did not give. */
  static final class Resolve {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object given, @Advice.Return Object real) throws IOException {
      if (!Exits.everGuarded()) {
        return;
      }
      File asked = new File(given.toString()).getAbsoluteFile();
      if (asked.getPath().equals(real.toString()) || isForTheMesh()) {
        return;
      }
      showLinksTo(asked);
      List<String> known = Splitter.on(File.separatorChar).splitToList(asked.getPath());
      for (File part = new File(real.toString()); part != null; part = part.getParentFile()) {
        if (!known.contains(part.getName()) && part.exists()) {
          show(part);
        }
      }
    }
  }

  static final class Target {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Argument(0) Path link) {
      if (!link.startsWith("/proc")) {
        Next.exit(link);
      }
    }
  }

  static final class Events {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This WatchKey key, @Advice.Return List<WatchEvent<?>> events) {
      for (WatchEvent<?> event : events) {
        if (event.context() instanceof Path name && key.watchable() instanceof Path folder) {
          Next.exit(folder.resolve(name));
        }
      }
    }
  }

  static final class Attributes {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.FieldValue("file") Path file) throws IOException {
      Contents.gain(ofAttributes(file).find());
    }
  }
}
