// delay MICROS SECONDS: holds each packet of tun "slow" in this network namespace.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>
#define N 16384
#define RING (16<<20)
long delay;
long now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
void*run(void*p){int fd=(long)p;char*buf=malloc(RING+65536);long*due=malloc(N*8);int*off=malloc(N*4),*len=malloc(N*4);unsigned h=0,t=0;int at=0;
 for(;;){int n;
  for(int i=0;i<32&&t-h<N&&(n=read(fd,buf+at,65536))>0;i++){off[t%N]=at;len[t%N]=n;due[t++%N]=now()+delay;at=at+n>RING?0:at+n;}
  while(h!=t&&due[h%N]<=now()){if(write(fd,buf+off[h%N],len[h%N])<0){};h++;}
  long w=h==t?1e8:due[h%N]-now();if(w>0){struct timespec s={0,w};struct pollfd f={fd,POLLIN};ppoll(&f,1,&s,0);}}}
int main(int c,char**v){delay=atol(v[1])*1000;
 for(int i=0;i<3;i++){long fd=open("/dev/net/tun",O_RDWR|O_NONBLOCK);struct ifreq r={0};strcpy(r.ifr_name,"slow");r.ifr_flags=IFF_TUN|IFF_NO_PI|IFF_MULTI_QUEUE;if(ioctl(fd,TUNSETIFF,&r))return 1;pthread_t t;pthread_create(&t,0,run,(void*)fd);}
 sleep(atoi(v[2]));}
