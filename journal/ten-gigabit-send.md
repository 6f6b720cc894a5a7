# A send at 10 Gbit/s
