package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.DUP2_X1;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.POP2;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.SIPUSH;
import static org.objectweb.asm.Opcodes.SWAP;
import static org.objectweb.asm.Opcodes.V17;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.BasicValue;

/** Small steps in reading and writing bytecode. */
final class Code {
  static final String OBJECT = "java/lang/Object";
  static final String CONSTRUCTOR = "<init>";
  private static final int VERSION_OFFSET = 6;
  private static final List<Type> KINDS =
      List.of(
          Type.getObjectType(OBJECT),
          Type.INT_TYPE,
          Type.LONG_TYPE,
          Type.FLOAT_TYPE,
          Type.DOUBLE_TYPE);

  private static final Map<String, String> HOOKS =
      Arrays.stream(Hooks.class.getMethods())
          .filter(method -> Modifier.isStatic(method.getModifiers()))
          .collect(Collectors.toMap(method -> method.getName(), Code::linkedDescriptor));

  private Code() {}

  /** Code is where it always was, also in a version that the application's ASM would refuse. */
  static ClassReader reader(byte[] file) {
    return new ClassReader(file) {
      @Override
      public short readShort(int offset) {
        return offset == VERSION_OFFSET ? V17 : super.readShort(offset);
      }
    };
  }

  static ClassNode parse(byte[] file, int options) {
    ClassNode node = new ClassNode();
    reader(file).accept(node, options);
    return node;
  }

  /** Null if the loader has no such file. */
  static byte @Nullable [] fileOf(String name, ClassLoader loader) {
    try (InputStream in = loader.getResourceAsStream(name + ".class")) {
      return in == null ? null : in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The JVM corrupts a loaded record that is given its components' type annotations again:
   * JDK-8376185. Its fields, accessors and parameters keep their copies.
   */
  static void prepareToRedefine(ClassNode type) {
    if (type.recordComponents != null) {
      type.recordComponents.forEach(component -> component.visibleTypeAnnotations = null);
    }
  }

  /** JDK 17 hands out a loaded class without them, and Spring binds a request by them. */
  static void restoreParameterNames(ClassNode type, ClassLoader loader) {
    byte[] file = fileOf(type.name, loader);
    if (file == null) {
      return;
    }
    for (MethodNode original : parse(file, ClassReader.SKIP_CODE).methods) {
      if (original.parameters != null) {
        type.methods.stream()
            .filter(
                method -> method.name.equals(original.name) && method.desc.equals(original.desc))
            .forEach(method -> method.parameters = original.parameters);
      }
    }
  }

  /** A weaver that adds a branch adds its frame, so none has to be worked out. */
  static byte[] write(ClassNode node) {
    node.methods.forEach(Code::findNewObjectsAgain);
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    node.accept(writer);
    return writer.toByteArray();
  }

  /** A frame names an unconstructed object by a label, which a barrier may now come after. */
  private static void findNewObjectsAgain(MethodNode method) {
    UnaryOperator<Object> moved =
        type -> {
          if (!(type instanceof LabelNode old)) {
            return type;
          }
          AbstractInsnNode made = old;
          while (made.getOpcode() != NEW) {
            made = made.getNext();
          }
          LabelNode exact = new LabelNode();
          method.instructions.insertBefore(made, exact);
          return exact;
        };
    for (AbstractInsnNode code = method.instructions.getFirst();
        code != null;
        code = code.getNext()) {
      if (code instanceof FrameNode frame) {
        if (frame.local != null) {
          frame.local.replaceAll(moved);
        }
        if (frame.stack != null) {
          frame.stack.replaceAll(moved);
        }
      }
    }
  }

  /** An empty class, named so that it passes for a lambda of its host. */
  static ClassNode companion(String host, String kind, int number) {
    ClassNode node = new ClassNode();
    node.visit(
        V17, ACC_FINAL | ACC_SYNTHETIC, host + "$$Lambda$" + kind + number, null, OBJECT, null);
    return node;
  }

  static MethodInsnNode hook(String name) {
    return new MethodInsnNode(
        INVOKESTATIC, Linkage.HOOKS, name, requireNonNull(HOOKS.get(name)), false);
  }

  private static String linkedDescriptor(Method hook) {
    return Type.getMethodDescriptor(hook)
        .replace(Type.getInternalName(Shadow.class), Linkage.SHADOW);
  }

  static Handle bootstrap(String hook) {
    return new Handle(H_INVOKESTATIC, Linkage.HOOKS, hook, requireNonNull(HOOKS.get(hook)), false);
  }

  static boolean isAtLeast(ClassNode type, int version) {
    return (type.version & 0xFFFF) >= version;
  }

  static InsnList of(AbstractInsnNode... steps) {
    InsnList code = new InsnList();
    for (AbstractInsnNode step : steps) {
      code.add(step);
    }
    return code;
  }

  static InsnNode op(int opcode) {
    return new InsnNode(opcode);
  }

  static AbstractInsnNode number(int value) {
    return value == (short) value ? new IntInsnNode(SIPUSH, value) : new LdcInsnNode(value);
  }

  static AbstractInsnNode site(Site site) {
    return number(Site.register(site));
  }

  static VarInsnNode load(int slot) {
    return new VarInsnNode(ALOAD, slot);
  }

  static VarInsnNode store(int slot) {
    return new VarInsnNode(ASTORE, slot);
  }

  /** Clears a spare variable, which would keep its object from being collected. */
  static InsnList forget(int slot) {
    return of(op(ACONST_NULL), store(slot));
  }

  /** Loads values that are in a row of variables. */
  static InsnList loadAll(Type[] types, int firstSlot) {
    InsnList code = new InsnList();
    int slot = firstSlot;
    for (Type type : types) {
      code.add(new VarInsnNode(type.getOpcode(ILOAD), slot));
      slot += type.getSize();
    }
    return code;
  }

  /** Puts the value on top of the stack under the reference below it. */
  static InsnList tuck(int size) {
    return size == 1 ? of(op(SWAP)) : of(op(DUP2_X1), op(POP2));
  }

  static boolean isReference(Type type) {
    return type.getSort() >= Type.ARRAY;
  }

  static boolean isIn(@Nullable AbstractInsnNode step, int firstOpcode, int lastOpcode) {
    return step != null && step.getOpcode() >= firstOpcode && step.getOpcode() <= lastOpcode;
  }

  static boolean isReturn(AbstractInsnNode step) {
    return isIn(step, IRETURN, RETURN);
  }

  /** The next instruction that is no label, frame or line number. */
  static @Nullable AbstractInsnNode next(@Nullable AbstractInsnNode step) {
    AbstractInsnNode next = step == null ? null : step.getNext();
    return next == null || next.getOpcode() >= 0 ? next : next(next);
  }

  static @Nullable AbstractInsnNode previous(AbstractInsnNode step) {
    AbstractInsnNode previous = step.getPrevious();
    return previous == null || previous.getOpcode() >= 0 ? previous : previous(previous);
  }

  /** The slots that a variable takes, by its type in a frame. */
  static int sizeOf(Object type) {
    return type.equals(Opcodes.LONG) || type.equals(Opcodes.DOUBLE) ? 2 : 1;
  }

  /** As a frame has it. That of no value is {@code TOP}. */
  static Object frameType(Type type) {
    return switch (type.getSort()) {
      case Type.VOID -> Opcodes.TOP;
      case Type.LONG -> Opcodes.LONG;
      case Type.FLOAT -> Opcodes.FLOAT;
      case Type.DOUBLE -> Opcodes.DOUBLE;
      case Type.ARRAY, Type.OBJECT -> type.getInternalName();
      default -> Opcodes.INTEGER;
    };
  }

  /** A type with the right opcodes, for a type in a frame or a value of an analysis. */
  static Type kindOf(Object type) {
    if (type instanceof BasicValue value) {
      Type known = value.getType();
      return known == null ? Type.VOID_TYPE : isReference(known) ? KINDS.get(0) : known;
    }
    return KINDS.stream()
        .filter(kind -> frameType(kind).equals(type))
        .findAny()
        .orElse(KINDS.get(0));
  }

  /** A frame's variables, with some more from the given slot on. */
  static List<Object> withObjectsAt(List<Object> own, int slot, int count) {
    int size =
        own.size()
            + Collections.frequency(own, Opcodes.LONG)
            + Collections.frequency(own, Opcodes.DOUBLE);
    List<Object> locals = new ArrayList<>(own);
    locals.addAll(Collections.nCopies(slot - size, Opcodes.TOP));
    locals.addAll(Collections.nCopies(count, OBJECT));
    return locals;
  }
}
